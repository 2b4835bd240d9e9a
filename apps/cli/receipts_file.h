// The files that lie beside a record: its receipts, and the proof of any cover.
#pragma once

#include <filesystem>
#include <vector>

#include "device/record/receipt.h"
#include "device/record/record.h"
#include "files.h"
#include "verify/cover.h"

namespace meshtime::cli {

/// RECORD.receipts
std::filesystem::path receipts_beside(const std::filesystem::path& record);

/// Throws BadInput if the file cannot be read or is not a file of receipts.
std::vector<Receipt> read_receipts(const std::filesystem::path& file);
/// The same for those beside a record. Empty if there is no such file.
std::vector<Receipt> read_receipts_beside(const std::filesystem::path& record);

/// Absent if the file is missing, or holds none.
std::optional<Record> record_at(const std::filesystem::path& file);
/// Keeps what lies there under another name, unless it is that stamp's record.
void make_way(const Destination& place, const std::string& id, bool say_so);
/// Writes the record with `fetched` beside it, keeping any receipts that are already there for the same
/// entry. Both are durable once their folder is synced.
void save_with_receipts(const std::filesystem::path& record_file, ByteView record, ByteView fetched);

/// RECORD.cover
std::filesystem::path cover_beside(const std::filesystem::path& record);
/// Absent if there is no such file. Throws BadInput if it is damaged.
std::optional<CoverProof> read_cover_beside(const std::filesystem::path& record);

}  // namespace meshtime::cli
