/* Preloaded into a server. While the file named by HANG_SWITCH holds a text, each sync of a path
 * that contains that text hangs. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int hangs(const char *path) {
  char part[256] = "";
  int file = open(getenv("HANG_SWITCH"), O_RDONLY | O_CLOEXEC);
  if (file < 0) return 0;
  ssize_t length = read(file, part, sizeof part - 1);
  close(file);
  return length > 0 && strstr(path, part) != NULL;
}

static int sync_later(long call, int fd) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0) {
    while (hangs(path)) usleep(50000);
  }
  return (int)syscall(call, fd);
}

int fsync(int fd) { return sync_later(SYS_fsync, fd); }

int fdatasync(int fd) { return sync_later(SYS_fdatasync, fd); }
