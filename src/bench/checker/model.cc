#include "bench/checker/model.h"

namespace canopy::checker {
namespace {

bool creates_entry(Operation operation) {
  return operation >= Operation::kMkdir && operation <= Operation::kLink;
}

Attributes get_attributes(const FileSystemState& state, InodeId id) {
  Attributes attributes = state.get_inode(id).attributes;
  attributes.inode_number = state.get_inode_number(id);
  return attributes;
}

}  // namespace

bool returns_attributes(Operation operation) {
  return creates_entry(operation) || operation == Operation::kStat ||
         operation == Operation::kSetattr || operation == Operation::kRetainHandle;
}

Outcome execute_request(FileSystemState& state, const Request& request, InodeId new_inode) {
  if (request.operation >= Operation::kMkdir && request.operation <= Operation::kRename) {
    return execute_entry_operation(state, request, new_inode);
  }
  return execute_inode_operation(state, request);
}

Response make_response(const FileSystemState& state, const Request& request,
                       const Outcome& outcome) {
  Response response{.error = outcome.error, .created = outcome.created, .value = outcome.value};
  if (outcome.error != 0) return response;
  if (returns_attributes(request.operation)) {
    response.attributes = get_attributes(state, outcome.inode);
  }
  if (request.operation != Operation::kReaddir) return response;
  const FileSystemState::EntryMap& entries = state.get_entries(outcome.inode);
  for (const auto& [name, child] : std::map<std::string, InodeId>(entries.begin(), entries.end())) {
    const Attributes attributes = get_attributes(state, child);
    response.entries.push_back({name, attributes.inode_number, attributes.mode & S_IFMT});
    if (request.flags & kWithAttributes) response.entries.back().attributes = attributes;
  }
  return response;
}

}  // namespace canopy::checker
