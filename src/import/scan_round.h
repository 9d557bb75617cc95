// One thread's import of a few thousand names: reads them, creates them, and queues what follows.
#pragma once

#include <deque>

#include "import/entry_writer.h"

namespace canopy::importer {

class ScanRound {
 public:
  ScanRound(ImportContext& context, XattrReader& xattr_reader)
      : context_(context), xattr_reader_(xattr_reader), writer_(context) {}

  // Also takes further tasks from the context. Call it once.
  void run_tasks(ScanTask first_task);

 private:
  Status scan_directory(ScanTask task);
  Result<SourceEntry> read_entry(const FileDescriptor& directory, const std::string& name);
  // Returns whether `item` is the name that creates its inode.
  bool claim_inode(ImportItem& item);
  void create_links();
  void push_next_tasks();

  ImportContext& context_;
  XattrReader& xattr_reader_;
  EntryWriter writer_;
  std::deque<ImportItem> items_;
  std::vector<std::pair<ImportItem*, std::promise<LinkTarget>>> first_names_;
  std::vector<std::pair<ImportItem*, std::shared_future<LinkTarget>>> further_names_;
};

}  // namespace canopy::importer
