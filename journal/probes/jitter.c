// Delays the datagrams of an agent as a tunnel that waits for a core does. Use it with LD_PRELOAD.
// JITTER_US is the median of the log-normal time between two flushes.
#define _GNU_SOURCE
#include <math.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

struct packet {
  struct packet *next;
  int descriptor;
  struct msghdr header;
  struct iovec vector;
  char name[128], control[128], bytes[];
};

static struct packet *head, **tail = &head;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_once_t once = PTHREAD_ONCE_INIT;

static void *flush_packets(void *unused) {
  prctl(PR_SET_NAME, "tunnel");
  srand48(getpid());
  double median = atof(getenv("JITTER_US"));
  for (;;) {
    double normal = sqrt(-2 * log(1 - drand48())) * cos(2 * M_PI * drand48());
    usleep(fmin(median * exp(0.9 * normal), 25000));
    pthread_mutex_lock(&mutex);
    struct packet *packet = head, *next;
    head = NULL;
    tail = &head;
    pthread_mutex_unlock(&mutex);
    for (; packet; packet = next) {
      next = packet->next;
      sendmsg(packet->descriptor, &packet->header, 0);
      free(packet);
    }
  }
  return unused;
}

static void start_thread(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, flush_packets, NULL);
}

int sendmmsg(int descriptor, struct mmsghdr *messages, unsigned count, int flags) {
  static __thread char name[16];
  if (!name[0]) prctl(PR_GET_NAME, name);
  int is_delayed = !strncmp(name, "shard-", 6) || !strcmp(name, "heartbeats");
  if (is_delayed) pthread_once(&once, start_thread);
  for (unsigned index = 0; index < count; index++) {
    struct msghdr *header = &messages[index].msg_hdr;
    if (!is_delayed) {
      ssize_t length = sendmsg(descriptor, header, flags);
      if (length < 0) return index ? (int)index : -1;
      messages[index].msg_len = length;
      continue;
    }
    size_t length = 0;
    for (size_t part = 0; part < header->msg_iovlen; part++) length += header->msg_iov[part].iov_len;
    struct packet *packet = calloc(1, sizeof *packet + length);
    char *end = packet->bytes;
    for (size_t part = 0; part < header->msg_iovlen; part++)
      end = mempcpy(end, header->msg_iov[part].iov_base, header->msg_iov[part].iov_len);
    packet->next = NULL;
    packet->descriptor = descriptor;
    packet->vector = (struct iovec){packet->bytes, length};
    packet->header = *header;
    packet->header.msg_iov = &packet->vector;
    packet->header.msg_iovlen = 1;
    packet->header.msg_name = memcpy(packet->name, header->msg_name, header->msg_namelen);
    if (header->msg_controllen)
      packet->header.msg_control = memcpy(packet->control, header->msg_control, header->msg_controllen);
    messages[index].msg_len = length;
    pthread_mutex_lock(&mutex);
    *tail = packet;
    tail = &packet->next;
    pthread_mutex_unlock(&mutex);
  }
  return count;
}
