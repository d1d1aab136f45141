#pragma once

// The files that each release wrote. README.md beside this says how they were made.

#include <fstream>

#include "common/wire/codec.h"
#include "platform/config/layout.h"
#include "programs/server_daemon/note_file.h"
#include "support/basics.h"

namespace sc::test {

inline Path sample(std::string_view release, const Path& file) {
  return Path(SAMPLES) / release / file;
}

inline Bytes bytes_of(const Path& file) {
  const std::string content = must(read_file(file));
  return {content.begin(), content.end()};
}

// A private copy of what `init` wrote, since key files that others may read are refused.
inline Layout copy_of_init(std::string_view release, const TempFolder& folder) {
  namespace fs = std::filesystem;
  const Layout layout(folder / "cluster");
  fs::copy(sample(release, "init"), layout.folder(), fs::copy_options::recursive);
  for (const auto& entry : fs::recursive_directory_iterator(layout.folder())) {
    fs::permissions(entry, fs::perms::owner_all);
  }
  return layout;
}

// What a server of the cluster that ran had in its note file.
inline Memo memo_of(std::string_view release, const std::string& server) {
  const TempFolder folder("/dev/shm");
  const NoteFile file = must(NoteFile::open(folder.path(), 1, server));
  std::ofstream(file.path()) << must(read_file(sample(release, "ran/" + server + ".note")));
  return file.load().value();
}

}  // namespace sc::test
