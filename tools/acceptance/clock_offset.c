// Preloaded into a node: adds to its wall clock the seconds that the file CLOCK_OFFSET_FILE holds as a native int64.
// libfaketime cannot be used, because it deadlocks with jemalloc during start-up.
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t* offset_seconds;

__attribute__((constructor)) static void map_offset_file(void) {
  void* mapping = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY), 0);
  if (mapping == MAP_FAILED) abort();
  offset_seconds = mapping;
}

int clock_gettime(clockid_t clock, struct timespec* result) {
  const int status = (int)syscall(SYS_clock_gettime, clock, result);
  if (status == 0 && offset_seconds && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    result->tv_sec += *offset_seconds;
  }
  return status;
}
