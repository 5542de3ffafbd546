/* Preloaded, it gives a process the wall clock, boot and disk speed of a machine of its own, from files in $MACHINE. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

/* <fcntl.h> would clash with the definition of open64 below. */
int open(const char *, int, ...);

static const char *place(char *path, const char *name) {
    snprintf(path, PATH_MAX, "%s/%s", getenv("MACHINE"), name);
    return path;
}

static long long setting(const char *name) {
    char path[PATH_MAX];
    long long value = 0;
    int file = open(place(path, name), 0);
    if (file < 0) return 0;
    if (read(file, &value, sizeof value) != sizeof value) value = 0;
    close(file);
    return value;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int status = real(clock, time);
    if (!status && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
        time->tv_sec += atoll(getenv("ALL_CLOCKS_SHIFT") ?: "0") + setting("shift");
    return status;
}

int open64(const char *path, int flags, int mode) {
    char boot[PATH_MAX];
    if (!strcmp(path, "/proc/sys/kernel/random/boot_id") && !access(place(boot, "boot"), F_OK)) path = boot;
    return ((int (*)(const char *, int, ...))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    static const char prefix[] = "named-";
    if (name && !strncmp(name, prefix, strlen(prefix))) {
        if (setting("names-out")) return EAI_AGAIN;
        sleep(setting("look-up"));
        name += strlen(prefix);
    }
    return ((__typeof__(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints, found);
}

static int touches_bad_block(int file, size_t count, off64_t offset) {
    struct stat about;
    long long inode = setting("bad-inode");
    if (!inode || fstat(file, &about) || (long long)about.st_ino != inode) return 0;
    long long start = setting("bad-block");
    return start < 0 || (offset < start + 4096 && offset + (long long)count > start);
}

/* As on a real disk, a write of the whole block mends it. One of a part has to read the rest first, and fails. */
static int write_fails(int file, size_t count, off64_t offset) {
    char path[PATH_MAX];
    if (offset < 0 || !touches_bad_block(file, count, offset)) return 0;
    long long start = setting("bad-block");
    if (offset > start || offset + (long long)count < start + 4096 || setting("bad-for-good")) {
        errno = EIO;
        return 1;
    }
    unlink(place(path, "bad-inode"));
    return 0;
}

ssize_t write(int file, const void *bytes, size_t count) {
    if (write_fails(file, count, lseek64(file, 0, SEEK_CUR))) return -1;
    return ((__typeof__(&write))dlsym(RTLD_NEXT, "write"))(file, bytes, count);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    if (write_fails(file, count, offset)) return -1;
    return ((__typeof__(&pwrite64))dlsym(RTLD_NEXT, "pwrite64"))(file, bytes, count, offset);
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    if (touches_bad_block(file, count, offset)) {
        errno = EIO;
        return -1;
    }
    while (setting("reads-hang")) usleep(100000);
    if (setting("read-us")) usleep(setting("read-us"));
    return ((__typeof__(&pread64))dlsym(RTLD_NEXT, "pread64"))(file, bytes, count, offset);
}

static int slowly(const char *call, int file) {
    usleep(setting("sync-us"));
    return ((int (*)(int))dlsym(RTLD_NEXT, call))(file);
}

int fdatasync(int file) { return slowly("fdatasync", file); }
int fsync(int file) { return slowly("fsync", file); }
