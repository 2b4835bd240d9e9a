# A fault that no link shows
