// A preloaded library that delays each fsync by the milliseconds that the target of the link SYNC_DELAY_LINK spells.
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static long delay_call(long number, int descriptor) {
  char milliseconds[16] = {0};
  if (readlink(getenv("SYNC_DELAY_LINK"), milliseconds, sizeof milliseconds - 1) > 0) usleep(atoi(milliseconds) * 1000);
  return syscall(number, descriptor);
}

int fsync(int descriptor) { return delay_call(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return delay_call(SYS_fdatasync, descriptor); }
