// A C99 user of canopy/canopy.h. The argument is a client configuration file.
#include <assert.h>
#include <canopy/canopy.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>

static CanopyResults* execute_request(CanopyClient* client, CanopyRequest request, int error) {
  CanopyResults* results = canopy_execute_batch(client, &request, 1);
  assert(results != NULL && canopy_get_responses(results)->error == error);
  return results;
}

static void test_handles_and_listing(CanopyClient* client) {
  const CanopyRequest mkdir = {.operation = kCanopyMkdir, .path = "/c-api", .mode = 0755};
  CanopyResults* directory = execute_request(client, mkdir, 0);
  canopy_free_results(execute_request(client, mkdir, EEXIST));
  const CanopyBytes handle = canopy_get_responses(directory)->handle;
  CanopyResults* file = execute_request(
      client, (CanopyRequest){.operation = kCanopyCreate, .base = handle, .path = "old"}, 0);
  assert(canopy_get_responses(file)->created);
  const CanopyRequest rename = {.operation = kCanopyRename,
                                .base = handle,
                                .path = "old",
                                .destination_base = handle,
                                .destination = "new"};
  canopy_free_results(execute_request(client, rename, 0));

  CanopyResults* listing =
      execute_request(client, (CanopyRequest){.operation = kCanopyReaddir, .base = handle}, 0);
  const CanopyResponse* page = canopy_get_responses(listing);
  assert(page->entry_count == 1 && strcmp(page->entries->name, "new") == 0);
  assert(page->entries->attributes.inode_number ==
         canopy_get_responses(file)->attributes.inode_number);
  canopy_free_results(listing);
  canopy_free_results(file);
  canopy_free_results(directory);
}

static void test_invalid_batch_executes_nothing(CanopyClient* client) {
  const CanopyRequest requests[] = {{.operation = kCanopyMkdir, .path = "/c-invalid"},
                                    {.operation = kCanopyRetainHandle + 1}};
  assert(canopy_execute_batch(client, requests, 2) == NULL && errno == EINVAL);
  canopy_free_results(execute_request(client, (CanopyRequest){.path = "/c-invalid"}, ENOENT));
}

static void test_search(CanopyClient* client) {
  char error[128];
  CanopyQuery query = {.path = "/c-api", .name_glob = "[", .flags = kCanopyQueryUsage};
  assert(canopy_start_search(client, &query, error, sizeof(error)) == NULL && errno == EINVAL);
  assert(strstr(error, "glob") != NULL);
  query.name_glob = "n*";
  CanopySearch* search = canopy_start_search(client, &query, NULL, 0);
  const CanopySearchPage* page = canopy_read_search(search);
  while (!page->is_finished) page = canopy_read_search(search);
  assert(page->total.file_count == 1 && page->row_count == 0);
  canopy_end_search(search);
}

static const char* configuration_file;

// Runs after the exit handlers that libraries register on first use, as a global destructor does.
static void test_request_during_exit(void) {
  CanopyClient* client = canopy_open_client(configuration_file, 120000, NULL, 0);
  assert(client != NULL);
  canopy_free_results(
      execute_request(client, (CanopyRequest){.operation = kCanopyMkdir, .path = "/c-exit"}, 0));
  canopy_close_client(client);
}

int main(int argc, char** argv) {
  assert(argc == 2);
  configuration_file = argv[1];
  atexit(test_request_during_exit);
  char error[8];
  assert(canopy_open_client("absent.toml", 1000, error, sizeof(error)) == NULL);
  assert(strlen(error) == sizeof(error) - 1);
  CanopyClient* client = canopy_open_client(argv[1], 120000, NULL, 0);
  assert(client != NULL);
  test_handles_and_listing(client);
  test_invalid_batch_executes_nothing(client);
  test_search(client);
  canopy_close_client(client);
}
