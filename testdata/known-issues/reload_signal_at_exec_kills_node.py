"""SIGHUP reloads a node, and does not end it. The node gets it right after its exec, before any Go code has run."""

from lacetest import *

with Network(1, is_started=False) as network:
    node, exit_codes = network.nodes[0], []
    for _ in range(10):
        node.start_process()
        node.process.send_signal(signal.SIGHUP)
        time.sleep(0.3)
        exit_codes.append(node.process.poll())
        node.kill_process()
    finish_check(["SIGHUP has ended the node"] * (-signal.SIGHUP in exit_codes), f"exit codes: {exit_codes}")
