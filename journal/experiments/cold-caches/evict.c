// Evicts a core's caches and TLB while the core would be idle. Run it with: taskset -c CORE chrt -i 0 ./evict
#include <stdint.h>
#include <stdlib.h>

int main(void) {
  const size_t byte_count = 128 << 20;
  volatile uint8_t *memory = malloc(byte_count);
  for (uint64_t state = 1;; state = state * 6364136223846793005u + 1) {
    size_t start = (state >> 33) % (byte_count / 256) * 256;
    for (size_t offset = 0; offset < 256; offset += 64) memory[start + offset]++;
  }
}
