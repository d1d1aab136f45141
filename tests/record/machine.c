// Preloaded into servers and chronyds: what a power cut would leave, and a date of their own.
//
// $SYNCED_STATE is kept as what `state` was when its folder was last synced. If the file itself
// had not been synced by then, it is empty. $WALL_SHIFT names a file with the nanoseconds that are
// added to the wall clock. The machine's own is never touched.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
#define NEXT(f)               \
  static __typeof__(f)* next; \
  if (!next) next = dlsym(RTLD_NEXT, #f)
static const char* synced;
static char draft[4096];
static volatile long* by;
static _Atomic ino_t whole;
__attribute__((constructor)) static void begin(void) {
  const char* shift = secure_getenv("WALL_SHIFT");
  if (shift) by = mmap(0, 8, PROT_READ, MAP_SHARED, open(shift, O_RDONLY), 0);
  synced = secure_getenv("SYNCED_STATE");
  if (synced) snprintf(draft, sizeof draft, "%s.new", synced);
}
int fsync(int fd) {
  NEXT(fsync);
  struct stat it;
  struct stat state;
  if (next(fd) != 0) return -1;
  if (!synced || fstat(fd, &it) != 0) return 0;
  if (S_ISREG(it.st_mode)) whole = it.st_ino;
  if (fstatat(fd, "state", &state, 0) != 0) return 0;
  static pthread_mutex_t one_draft = PTHREAD_MUTEX_INITIALIZER;  // two threads sync this folder
  pthread_mutex_lock(&one_draft);
  unlink(draft);
  if (whole && whole != state.st_ino) {
    close(creat(draft, 0600));
  } else if (linkat(fd, "state", AT_FDCWD, draft, 0) != 0) {
    abort();
  }
  if (rename(draft, synced) != 0) abort();
  pthread_mutex_unlock(&one_draft);
  return 0;
}
static void shift(struct timespec* t) {
  const long ns = t->tv_sec * 1000000000 + t->tv_nsec;
  if (!by || !ns) return;
  const long shifted = ns + *by;
  *t = (struct timespec){shifted / 1000000000, shifted % 1000000000};
}
static void shift_stamps(struct msghdr* m) {
  for (struct cmsghdr* c = CMSG_FIRSTHDR(m); c; c = CMSG_NXTHDR(m, c)) {
    const int stamp = c->cmsg_type == SCM_TIMESTAMPING || c->cmsg_type == SCM_TIMESTAMPNS;
    if (c->cmsg_level == SOL_SOCKET && stamp) shift((void*)CMSG_DATA(c));
  }
}
int clock_gettime(clockid_t clock_id, struct timespec* tp) {
  NEXT(clock_gettime);
  const int result = next(clock_id, tp);
  if (clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE) shift(tp);
  return result;
}
ssize_t recvmsg(int fd, struct msghdr* message, int flags) {
  NEXT(recvmsg);
  const ssize_t size = next(fd, message, flags);
  if (size >= 0) shift_stamps(message);
  return size;
}
int recvmmsg(int fd, struct mmsghdr* vmessages, unsigned vlen, int flags, struct timespec* tmo) {
  NEXT(recvmmsg);
  const int count = next(fd, vmessages, vlen, flags, tmo);
  for (int i = 0; i < count; ++i) shift_stamps(&vmessages[i].msg_hdr);
  return count;
}
