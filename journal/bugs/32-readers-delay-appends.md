# 32: readers on one connection delayed its appends

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With 4,000 concurrent reads on one HTTP/2 connection to a node on one core, appends on that connection took
  about a second. Those on another connection did not.
- **Cause.** The server decodes a connection's requests in order, and it answered reads as fast as it decoded them. So the backlog
  stayed in the socket, ahead of each append, and never reached the read queue.
- **Fix.** While a connection has over 64 calls in progress, a read only takes its small request out of the window, and then waits
  until the socket is empty and decoded, or for 10 ms at the head of the queue. Routing, the request's decoding and the second
  goroutine all follow that wait. An append still waits for net/http to decode the headers of a burst that was sent before it.
- **Test.** admission `TestReadsOfAConnectionYieldToItsInputWithoutStarving`; the tester's script. On a machine with a load of 110
  to 230 on 32 cores its p99 was 170 to 500 ms in 7 runs (median 214), beside 140 to 570 ms (median 215) for a build whose handler
  only parks each read. In 4 runs side by side with the first fix it was 350 to 610 ms, against 1,010 to 1,640.
- **Failed attempts.** The first fix let each step of a read call `Gosched` up to 128 times while input was being decoded. The
  median fell to 50 ms, but the p99 was 430 to 1,450 ms: a read had decoded its request and grown two stacks before its first
  yield, and with a spare processor on one core the yields themselves took the decoder's time. Looking into the socket at every
  frame, above TLS, took 7% of a burst. Not built: a lower stream limit, which moves the backlog into the client's queue or onto
  further connections of the same core, and would let waits fill a connection; and smaller windows, which do not apply to headers.
- **Cost.** One `recvfrom` per queued read, and per socket read while one is queued. The node's peak memory in the script fell
  from 235 to 165 MiB. The read rate had seemed to fall from 50,000 to 32,000 per run with the fix of 340. Side by side, that fix
  costs about 7% of CPU time per read (medians of 280 and 300 µs); the rest was the machine's load, under which one binary took
  270 to 510 µs.
- **On many cores** the first fix had no effect: the median was 920 and 1,130 ms in two runs, and is now 35 and 49 ms. There the read
  rate of 4,000 readers on one connection fell by a third, and memory rose from 105 to 180 MiB, since the backlog is now open streams,
  which net/http's write scheduler scans. With 256 readers the rate fell by 3 and 19% on many cores, and rose by 7 and 12% on one.
