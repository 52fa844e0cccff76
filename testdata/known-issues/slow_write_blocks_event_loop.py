"""No step of an event loop lasts over a second. strace delays one node's writes to its graph's files by 2 s."""

from lacetest import *


def count_long_steps(node):
    lines = node.get_monitoring("/metrics")[1].splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith("lace_long_steps_total"))


with Network(1) as network:
    node, appender = network.nodes[0], Appender(network.nodes[1:])
    require(wait_until(lambda: len(appender.ids) >= 100, 60) is not None, "the appends fail")
    initial_count = count_long_steps(node)
    paths = [argument for path in (node.data_directory / "graph").rglob("*") for argument in ("-P", path)]
    calls = "write,pwrite64"
    options = ["-qq", "-f", "-o", os.devnull, "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=2s"]
    tracer = subprocess.Popen(["strace", *options, *paths, "-p", str(node.process.pid)])
    time.sleep(6)
    require(tracer.poll() is None, "strace cannot attach to the node")
    tracer.terminate()
    tracer.wait()
    count = count_long_steps(node) - initial_count
    finish_check(["a write blocks an event loop"] * (count > 0), f"{count:.0f} steps have lasted over a second")
