// LD_PRELOAD mock of a faulty encoder: LZ4 compresses each block with one changed bit.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>

int LZ4_compress_fast(const char* input, char* output, int size, int capacity, int acceleration) {
  int (*compress)(const char*, char*, int, int, int) = dlsym(RTLD_NEXT, "LZ4_compress_fast");
  char* copy = memcpy(malloc(size), input, size);
  copy[size / 2] ^= 1;
  const int result = compress(copy, output, size, capacity, acceleration);
  free(copy);
  return result;
}
