// The log that a device keeps of itself: trails, and accusations with their evidence.
#pragma once

#include <map>

#include "device/log/log_store.h"
#include "device/log/log_writer.h"

namespace meshtime {

/// While the disk is full or stalled it leaves notes out, so that the log itself has no gap.
class Journal {
 public:
  /// To spare the flash, trails wait for this many, or half as many if a write is made anyway.
  static constexpr std::size_t kTrailsPerWrite = 6;

  Journal(Context& context, LogStore& store)
      : context_(context), store_(store), writer_(context, Stream::journal) {}

  void add_trail(Bytes trail);
  /// Rationed for each accused, so that a liar cannot fill the disk by mending and lying again. It is owed a
  /// far copy.
  void add_accusation(const Accusation& accusation, const Answer& answer);
  /// Writes the trails that wait, if there are at least so many.
  void write_trails(std::size_t least = 1);

 private:
  struct Accused {
    Uptime paid_at;  ///< When it will have its whole ration again.
    bool logged_as_flagged = false;
  };

  [[nodiscard]] bool writable() const;
  void add(std::vector<Note> notes, bool far);

  Context& context_;
  LogStore& store_;
  LogWriter writer_;
  std::vector<Note> trails_;
  std::size_t unsynced_ = 0;
  std::map<DeviceId, Accused> accused_;
};

}  // namespace meshtime
