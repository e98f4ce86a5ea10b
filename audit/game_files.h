// The file reads of game.c. GAME_FILES names a directory in which file N starts with the word N + 1.
#include <fcntl.h>

enum { FILE_COUNT = 1000, FILE_INTERVAL_TICKS = 4 };

static const uint64_t *file_mappings[FILE_COUNT];
static size_t mapped_file_count;

static const uint64_t *map_file(const char *directory, size_t index) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%zu", directory, index);
    int descriptor = open(path, O_RDONLY);
    require_success(descriptor >= 0, path);
    const uint64_t *mapping = mmap(NULL, PAGE_WORDS * 8, PROT_READ, MAP_PRIVATE, descriptor, 0);
    require_success(mapping != MAP_FAILED, "mmap");
    close(descriptor);
    return mapping;
}

// Maps the next file if it is due, and checks the content of all mapped files.
static int are_files_intact(void) {
    const char *directory = getenv("GAME_FILES");
    if (directory != NULL && state.tick % FILE_INTERVAL_TICKS == 0 && mapped_file_count < FILE_COUNT) {
        file_mappings[mapped_file_count] = map_file(directory, mapped_file_count);
        mapped_file_count++;
    }
    for (size_t index = 0; index < mapped_file_count; index++)
        if (*file_mappings[index] != index + 1) return 0;
    return 1;
}
