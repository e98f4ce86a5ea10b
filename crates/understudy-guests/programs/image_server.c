// A TCP server for the tests of images, which link it statically. Each request is one line, a command and a
// path, and gets one line in reply.

#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

static void exit_with_signal(int number) { _exit(number); }

static void run_command(int connection, const char *command, const char *argument) {
  char text[256] = "";
  struct stat status;
  int result = 0;
  if (strcmp(command, "read") == 0) {
    result = open(argument, O_RDONLY);
    result = result < 0 ? result : read(result, text, 16);
  } else if (strcmp(command, "write") == 0) {
    result = open(argument, O_WRONLY | O_CREAT, 0644);
    result = result < 0 ? result : write(result, "written", 7);
  } else if (strcmp(command, "stat") == 0 && (result = stat(argument, &status)) == 0) {
    snprintf(text, sizeof text, "%u:%u %o %lu", status.st_uid, status.st_gid, status.st_mode & 07777,
             status.st_nlink);
  } else if (strcmp(command, "getenv") == 0 && getenv(argument)) {
    snprintf(text, sizeof text, "%s", getenv(argument));
  }
  dprintf(connection, "%s\n", result < 0 ? strerror(errno) : text);
}

int main(int argument_count, char **arguments) {
  signal(SIGINT, exit_with_signal);
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in address = {.sin_family = AF_INET,
                                .sin_port = htons(atoi(arguments[argument_count - 1]))};
  if (bind(listener, (struct sockaddr *)&address, sizeof address) != 0 || listen(listener, 1) != 0) {
    return 1;
  }
  for (;;) {
    int connection = accept(listener, NULL, NULL);
    FILE *requests = fdopen(connection, "r");
    char command[16], argument[256];
    while (fscanf(requests, "%15s %255s", command, argument) == 2) {
      run_command(connection, command, argument);
    }
    fclose(requests);
  }
}
