// A program that uses the installed library. Usage: consumer CONFIGURATION_FILE DIRECTORY
#include <canopy/client.h>

int main(int argc, char** argv) {
  if (argc != 3) return EINVAL;
  canopy::ClusterConnection connection(argv[1]);
  return connection.make_client().make_directory(argv[2]).error;
}
