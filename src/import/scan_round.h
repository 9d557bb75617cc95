// One thread's import of about a thousand names: reads them, creates them, and queues what follows.
#pragma once

#include "import/entry_writer.h"

namespace canopy::importer {

class ScanRound {
 public:
  ScanRound(ImportContext& context, size_t thread_index, XattrReader& xattr_reader)
      : context_(context),
        thread_index_(thread_index),
        xattr_reader_(xattr_reader),
        writer_(context) {}

  // Reads the names and queues their requests. Also takes further tasks from the context. Call it
  // once.
  void scan_tasks(ScanTask first_task);
  // Makes progress without blocking. Returns whether the inodes have been created.
  bool poll_requests() { return writer_.poll_requests(); }
  // Waits for the inodes, creates the hard links and pushes the next tasks. A link may wait for any
  // round that started before this one's `scan_tasks` returned. That cannot deadlock if each thread
  // finishes its rounds in the order of their start.
  void finish_tasks();

 private:
  Status scan_directory(ScanTask task);
  Result<SourceEntry> read_entry(const FileDescriptor& directory, const std::string& name);
  // Returns whether `item` is the name that creates its inode.
  bool claim_inode(ImportItem& item);
  void create_links();
  void push_next_tasks();

  ImportContext& context_;
  const size_t thread_index_;
  XattrReader& xattr_reader_;
  EntryWriter writer_;
  std::vector<ImportItem> items_;  // Never reallocated, because requests point to them.
  std::vector<std::pair<ImportItem*, std::promise<LinkTarget>>> first_names_;
  std::vector<std::pair<ImportItem*, std::shared_future<LinkTarget>>> further_names_;
};

}  // namespace canopy::importer
