/* Preloaded, this stops or slews the clocks that the Rust client reads. Python's own stay true. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdatomic.h>
#include <stdint.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const int64_t SECOND = 1000000000;
static _Atomic int64_t began, stop, slew;

static int64_t true_ns(clockid_t clock) {
    struct timespec time;
    syscall(SYS_clock_gettime, clock, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

/* From now, every clock stands still for so long. */
void stop_clocks(int ms) {
    began = true_ns(CLOCK_MONOTONIC_RAW);
    stop = ms * (SECOND / 1000);
}

/* From now, every clock that a time daemon can slew loses one part in so many. */
void slew_clocks(int parts) {
    began = true_ns(CLOCK_MONOTONIC_RAW);
    slew = parts;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int64_t shown = true_ns(clock), since = true_ns(CLOCK_MONOTONIC_RAW) - began;
    Dl_info caller;
    if ((stop || slew) && dladdr(__builtin_return_address(0), &caller) && strstr(caller.dli_fname, "_native")) {
        shown -= since < stop ? since : stop;
        shown -= slew && clock != CLOCK_MONOTONIC_RAW ? since / slew : 0;
    }
    *time = (struct timespec){shown / SECOND, shown % SECOND};
    return 0;
}
