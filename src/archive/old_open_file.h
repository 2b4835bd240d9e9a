// Reads the open file of version 0.5, which is an SQLite file. Its writer may still be running, and readers
// have no lock, so this has to tell from outside which commits have ended. Whoever next adds closes the file.
#pragma once

#include "archive/open_file.h"

namespace meshtime::archive {

std::shared_ptr<OpenFile> old_open_file(const std::filesystem::path& path);

}  // namespace meshtime::archive
