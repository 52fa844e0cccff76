// Copies packets between two TUN devices, as the packet tunnel of a test VM does. Usage: tunnel INNER OUTER
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <unistd.h>

static int open_device(const char *name) {
  struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
  strncpy(request.ifr_name, name, IFNAMSIZ - 1);
  int descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (ioctl(descriptor, TUNSETIFF, &request) < 0) exit(1);
  return descriptor;
}

int main(int count, char **arguments) {
  static char packet[65536];
  struct pollfd devices[2] = {{open_device(arguments[1]), POLLIN}, {open_device(arguments[2]), POLLIN}};
  while (poll(devices, 2, -1) > 0) {
    for (int index = 0; index < 2; index++) {
      if (devices[index].revents & POLLERR) return 0;
      for (ssize_t size; devices[index].revents && (size = read(devices[index].fd, packet, sizeof packet)) > 0;) {
        (void)!write(devices[1 - index].fd, packet, size);
      }
    }
  }
}
