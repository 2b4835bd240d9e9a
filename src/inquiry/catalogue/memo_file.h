// What one user's program has worked out about a large archive. It lies in that user's cache and not in the
// archive, so nobody can hand over false conclusions with the evidence. See journal/archive/catalogue.md.
#pragma once

#include <variant>

#include "inquiry/archive.h"
#include "inquiry/catalogue/kept.h"

namespace meshtime::inquiry {

/// What has happened to an archive since a memo was last brought up to date.
struct Changes {
  bool is_all_new = false;  ///< The memo had to be emptied.
  archive::Places arrived;
  archive::Segments retired;
  RangeSet attached_counts;
  archive::Places attached;
  bool has_attached_unseen = false;  ///< Some of that is in a file which the memo has never known.
  std::set<DeviceId> rekeyed;        ///< Their keys or covers have changed.
};

/// An SQLite file whose pages have checksums. One that is found damaged is deleted. Safe from any thread.
class MemoFile {
 public:
  using Value = std::variant<std::int64_t, Bytes>;
  using Values = std::vector<Value>;
  enum class Lock : std::uint8_t { shared, exclusive };

  /// Null if the archive is small, or the user has no cache. It is not locked yet.
  static std::unique_ptr<MemoFile> of(const Archive& archive, const char* ending, const char* tables);
  MemoFile(const Archive& archive, std::filesystem::path path, const char* tables, Descriptor lock);
  ~MemoFile();
  MemoFile(const MemoFile&) = delete;
  MemoFile& operator=(const MemoFile&) = delete;

  /// Waits for the lock, which it then keeps, and checks the segments that it has not seen. Returns whether
  /// the file is about the archive as that is shown. If it is about a later state, the archive is moved on.
  bool lock(Lock how, std::size_t threads);
  /// Under an exclusive lock, begins a transaction. The file is emptied if the archive has lost anything, or
  /// the program or the mine's rules have changed.
  Changes begin_update(bool afresh);
  /// Commits if it is time to, and begins again. The changes are not told a second time, so the file must by
  /// now list the work that is left.
  void commit_now_and_then();
  /// Commits. The file then counts as being about the archive as that is shown.
  void commit();
  /// A file that had passed before has been found damaged since it was locked.
  [[nodiscard]] bool is_overtaken() const;

  /// `sql` must be a constant.
  std::vector<Values> run(const char* sql, const Values& arguments = {});

  template <class... T>
  bool recall(const std::string& name, T&&... values) {
    if (connection_ == nullptr) return false;
    const std::vector<Values> rows = run("SELECT value FROM memo WHERE name = ?", {to_kept(name)});
    if (!rows.empty()) from_kept(std::get<Bytes>(rows[0][0]), values...);
    return !rows.empty();
  }
  template <class... T>
  void remember(const std::string& name, const T&... values) {
    run("REPLACE INTO memo VALUES(?, ?)", {to_kept(name), to_kept(values...)});
  }
  void forget(const std::string& name) { run("DELETE FROM memo WHERE name = ?", {to_kept(name)}); }

 private:
  /// Which archive it is about.
  struct Subject {
    std::string terms;
    archive::Cursor cursor;
    std::uint64_t count = 0;
    std::set<std::string> sound_files;
    std::set<std::string> seen;                  ///< The segments that it has known whole.
    std::map<std::string, std::string> retired;  ///< With the stamps of their remains.
    RangeSet retired_counts;
    Digest roster{};
    std::map<DeviceId, Digest> keys;
    bool is_finished = true;

    auto kept() {
      return std::tie(terms, cursor, count, sound_files, seen, retired, retired_counts, roster, keys,
                      is_finished);
    }
    friend bool operator==(const Subject&, const Subject&) = default;
  };

  [[nodiscard]] Changes changes() const;
  void connect();
  void disconnect();
  void discard();
  void check(int code);

  const Archive& archive_;
  std::filesystem::path path_;
  const char* tables_;
  Descriptor lock_;
  Subject was_;
  Subject is_;
  std::string edition_;
  std::chrono::steady_clock::time_point commit_at_;
  std::recursive_mutex mutex_;
  sqlite3* connection_ = nullptr;
  std::map<const char*, sqlite3_stmt*> prepared_;
};

/// This user's, which may not exist yet. Empty if there is none.
std::filesystem::path cache_folder();

/// Differs once any of the files has been replaced or changed, even if its date was put back.
std::string stamp_of_files(const std::vector<std::filesystem::path>& files);

inline MemoFile::Value sql_number(std::uint64_t number) { return static_cast<std::int64_t>(number); }
inline std::uint64_t number_of(const MemoFile::Value& value) {
  return static_cast<std::uint64_t>(std::get<std::int64_t>(value));
}

}  // namespace meshtime::inquiry
