// What a consumer has been told against events. Its cursor carries a sum of that, so that it is told of what
// has changed while it was away, and of nothing if nothing has.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "device/record/ids.h"

namespace meshtime::stream {

/// In the archive's folder, or else in the user's cache.
inline constexpr const char* kToldFile = "told";

enum class Matter : std::uint8_t { doubt, last_stamp };

struct Mark {
  Matter matter = Matter::doubt;
  StampId id;

  friend auto operator<=>(const Mark&, const Mark&) = default;
};

/// A sum does not show what it is of. So each step from one sum to the next is noted in a file that all
/// consumers share. It proves itself, as the steps must lead back to zero, and may be lost.
class Told {
 public:
  /// `sum` is from the cursor of an earlier run. It reads all the files, and adds to the first that it can.
  Told(std::uint64_t sum, std::vector<std::filesystem::path> files);

  /// Zero for none.
  [[nodiscard]] std::uint64_t sum() const { return sum_; }
  /// Each with the count of the arrival at which it was told, or zero.
  [[nodiscard]] const std::map<Mark, std::uint64_t>& marks() const { return marks_; }
  [[nodiscard]] bool has(const Mark& mark) const { return marks_.contains(mark); }
  /// False while part of the earlier run's sum is of marks that no file names.
  [[nodiscard]] bool is_known() const { return unknown_ == 0; }

  /// Returns whether that is a change.
  bool set(const Mark& mark, bool stands, std::uint64_t count = 0);
  /// Takes the unknown part to be the first few of these, if their sum fits, and otherwise forgets it and
  /// returns false.
  bool identify(const std::vector<Mark>& standing);
  /// Call it before any cursor with a new sum is given out.
  void save();

 private:
  void load();
  void step(const Mark& mark);

  std::vector<std::filesystem::path> files_;
  std::uint64_t sum_;
  std::uint64_t unknown_;
  std::map<Mark, std::uint64_t> marks_;
  bool is_loaded_ = false;
  std::unordered_map<std::uint64_t, Mark> steps_;  ///< The mark by which each sum was first reached.
  std::string unsaved_;
};

}  // namespace meshtime::stream
