// Usage: sync_methods METHOD DIRECTORY. Prints the CPU time, in microseconds, of a durable write of 1,200 bytes after 3 ms
// of sleep. Pin it to one core. METHOD is n (no write), or b (blocking), a (AIO) or u (io_uring), optionally followed by
// d for O_DIRECT. The time of the kernel's workers counts only on this core.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { WRITE_COUNT = 700, WRITE_BYTES = 1200, SECTOR_BYTES = 512, CHUNK_BYTES = 65536 };

static double read_process_time(void) {
  struct timespec time;
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static double read_worker_time(void) {
  char command[200];
  double total = 0;
  sprintf(command, "for p in $(pgrep '^kworker/%d:'); do cat /proc/$p/schedstat; done | awk '{s += $1} END {print s / 1000}'",
          sched_getcpu());
  FILE *output = popen(command, "r");
  fscanf(output, "%lf", &total);
  pclose(output);
  return total;
}

int main(int count, char **arguments) {
  if (count != 3 || chdir(arguments[2]) != 0) return 2;
  char method = arguments[1][0], is_direct = arguments[1][1] == 'd', *data = aligned_alloc(4096, CHUNK_BYTES);
  int file = open("sync_methods.log", O_RDWR | O_CREAT | O_TRUNC, 0600);
  memset(data, 1, CHUNK_BYTES);
  for (int index = 0; index < 32; index++) write(file, data, CHUNK_BYTES);
  fsync(file);
  if (is_direct) {
    posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
    fcntl(file, F_SETFL, O_DIRECT);
  }
  aio_context_t context = 0;
  struct io_uring_params parameters = {0};
  syscall(SYS_io_setup, 4, &context);
  int notifier = eventfd(0, EFD_NONBLOCK), poller = epoll_create1(0), ring = syscall(SYS_io_uring_setup, 4, &parameters);
  char *queues = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, 0);
  struct io_uring_sqe *submission = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
  struct epoll_event event = {EPOLLIN | EPOLLET};
  epoll_ctl(poller, EPOLL_CTL_ADD, notifier, &event);
  epoll_ctl(poller, EPOLL_CTL_ADD, ring, &event);

  double worker_start = read_worker_time(), process_start = read_process_time();
  for (long offset = 0; offset < WRITE_COUNT * WRITE_BYTES; offset += WRITE_BYTES) {
    epoll_wait(poller, &event, 1, 3);
    long start = offset / SECTOR_BYTES * SECTOR_BYTES;
    long length = (offset + WRITE_BYTES + SECTOR_BYTES - 1) / SECTOR_BYTES * SECTOR_BYTES - start;
    if (method != 'n' && !is_direct) pwrite(file, data, WRITE_BYTES, offset);
    if (method == 'b') {
      is_direct ? pwritev2(file, &(struct iovec){data, length}, 1, start, RWF_DSYNC) : fdatasync(file);
    } else if (method == 'a') {
      struct iocb request = {.aio_lio_opcode = IOCB_CMD_FDSYNC}, *requests = &request;
      if (is_direct) {
        request = (struct iocb){.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_buf = (long)data, .aio_nbytes = length,
                                .aio_offset = start, .aio_rw_flags = RWF_DSYNC};
      }
      request.aio_fildes = file, request.aio_flags = IOCB_FLAG_RESFD, request.aio_resfd = notifier;
      if (syscall(SYS_io_submit, context, 1, &requests) != 1) return 1;
      epoll_wait(poller, &event, 1, -1);
      syscall(SYS_io_getevents, context, 1, 1, &(struct io_event){0}, 0);
    } else if (method == 'u') {
      *submission = (struct io_uring_sqe){.opcode = IORING_OP_FSYNC, .fd = file, .fsync_flags = IORING_FSYNC_DATASYNC};
      if (is_direct) {
        *submission = (struct io_uring_sqe){.opcode = IORING_OP_WRITE, .fd = file, .addr = (long)data, .len = length,
                                            .off = start, .rw_flags = RWF_DSYNC};
      }
      volatile unsigned *head = (void *)(queues + parameters.cq_off.head), *tail = (void *)(queues + parameters.cq_off.tail);
      ++*(unsigned *)(queues + parameters.sq_off.tail);
      syscall(SYS_io_uring_enter, ring, 1, 0, 0, 0, 0);
      while (*head == *tail) epoll_wait(poller, &event, 1, -1);
      ++*head;
    }
  }
  double process_time = read_process_time() - process_start, worker_time = read_worker_time() - worker_start;
  printf("%s: process %.0f, workers %.0f\n", arguments[1], process_time / WRITE_COUNT, worker_time / WRITE_COUNT);
  return unlink("sync_methods.log");
}
