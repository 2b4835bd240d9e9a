// An entry for the air: without its terms and its stamps' bounds, which the receiver works out again.
#pragma once

#include "device/record/brief_parts.h"

namespace meshtime {

/// Codes entries of one log, each from what the last one foretells. A reader must have seen the same ones as
/// its writer. After a failure it is of no more use.
class BriefCoder {
 public:
  /// False if `read` would not give the entry back, as for one of version 1.
  bool write(BitCoder& coder, const Entry& entry, const CommonParts& common, const Roster& roster);
  /// Takes untrusted bytes. Absent if it lacks a part, if the evidence gives no answer, or if `roster` is
  /// older than the entry. The entry's signature tells whether all was filled in rightly.
  std::optional<Entry> read(BitCoder& coder, const LogId& log, const CommonParts& common,
                            const Roster& roster);
  /// Gives it the hash of the entry that it has just coded.
  void link(const Digest& hash) { hash_ = hash; }

 private:
  /// For the first stamp of an entry, or for the rest.
  struct StampModel {
    Scale counter, lead;
    Odds differs = kSeldom;
  };

  /// Adds the terms and the bounds too.
  bool code(BitCoder& coder, Entry& entry, const CommonParts& common, const Roster& roster);
  void code_event(BitCoder& coder, Stamp& stamp);
  void code_stamp(BitCoder& coder, Stamp& stamp, StampModel& model);
  void code_lists(BitCoder& coder, Entry& entry);

  // Of the last entry, and of its last stamp:
  Seq next_ = 0;
  Digest hash_{};
  std::uint32_t roster_version_ = 0;
  Stamp last_{.answer = {.reason = Reason::none}};
  Nanos lead_ = 0;             ///< Of the mesh clock over the counter,
  std::int64_t gain_ppb_ = 0;  ///< and how fast that grew.
  std::size_t data_bytes_ = sizeof(Digest);

  PartCoder parts_;
  std::array<StampModel, 2> stamps_{{{Scale(32), Scale(12)}, {Scale(27), Scale(5)}}};
  Scale count_{1}, skip_{3}, data_size_, notes_;
  Odds follows_ = kMostly, has_data_, has_time_ = kMostly, relabels_{32};
};

}  // namespace meshtime
