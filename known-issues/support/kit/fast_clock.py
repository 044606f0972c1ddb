"""Lets an hour pass in a moment, for the processes that a case starts. It needs gcc."""


SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
static long zero;
static volatile long *ahead = &zero;
__attribute__((constructor)) static void start(void) {
  int file = open(getenv("CASE_CLOCK"), O_RDONLY);
  if (file >= 0) ahead = mmap(0, 8, PROT_READ, MAP_SHARED, file, 0), close(file);
}
#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)
#define BACK(at) &(struct timespec){at->tv_sec - *ahead, at->tv_nsec}
int clock_gettime(clockid_t clock, struct timespec *now) {
  REAL(clock_gettime);
  int code = real(clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC) now->tv_sec += *ahead;
  return code;
}
int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const struct timespec *at) { REAL(pthread_cond_timedwait); return real(c, m, BACK(at)); }
int pthread_cond_clockwait(pthread_cond_t *c, pthread_mutex_t *m, clockid_t k, const struct timespec *at) { REAL(pthread_cond_clockwait); return real(c, m, k, BACK(at)); }
int sem_timedwait(sem_t *s, const struct timespec *at) { REAL(sem_timedwait); return real(s, BACK(at)); }
"""
