package dev.ratchet.bench.hospital;

import java.util.Arrays;
import java.util.Locale;

/** The word lists from which entries are put together. */
final class Words {
  /** A name as its owner writes it, and in lower-case ASCII for logins. */
  record Name(byte[] written, byte[] login) {}

  static final byte[][] SITES =
      list(
          "alder,birch,cedar,dogwood,elm,foxglove,ginkgo,hazel,ivy,juniper,kauri,larch,maple,"
              + "nettle");

  static final Name[] GIVEN =
      names(
          "Amara,Ben,Carlos,Dana,Elif,Farid,Grace,Hannah,Ivan,Julia,Kwame,Laura,Marcus,Nadia,Omar,"
              + "Priya,Quentin,Rosa,Samuel,Tara,Uma,Victor,Wendy,Xavier,Yusuf,Zainab,Andrew,Beatriz,"
              + "Colin,Deepa,Emma,Felix,Gabriel,Helen,Imran,James,Karen,Liam,Maria,Noah,Olivia,"
              + "Peter,José/jose,Zoë/zoe,Søren/soren,Łukasz/lukasz,美咲/misaki,Ольга/olga");

  static final Name[] FAMILY =
      names(
          "Abbott,Adeyemi,Baker,Banerjee,Campbell,Chen,Cohen,Davies,Diallo,Evans,Ferrari,Fischer,"
              + "Gupta,Haddad,Hughes,Ibrahim,Ivanov,Jackson,Jensen,Kaplan,Khan,Kim,Kowalski,Lopez,"
              + "Martin,Mensah,Morris,Murphy,Nakamura,Novak,Okafor,Olsen,Patel,Pereira,Quinn,Reyes,"
              + "Rossi,Santos,Schmidt,Silva,Singh,Smith,Tanaka,Taylor,Usman,Vargas,Walker,Wang,"
              + "Williams,Yamamoto,Young,Zhang,O'Brien/obrien,van der Berg/vanderberg,"
              + "Müller/mueller,García/garcia,Nguyễn/nguyen,Çelik/celik,Dvořák/dvorak,"
              + "Björk/bjork,佐藤/sato,Παππάς/pappas,Петрова/petrova,حداد/hadad");

  static final byte[][] TITLES =
      list(
          "Registered Nurse,Charge Nurse,Nurse Practitioner,Attending Physician,Resident,Surgeon,"
              + "Pharmacist,Radiographer,Laboratory Scientist,Physiotherapist,Midwife,Paramedic,"
              + "Ward Clerk,Porter,Dietitian,Healthcare Assistant");

  static final byte[][] SPECIALTIES =
      list(
          "Emergency,Cardiology,Oncology,Paediatrics,Radiology,Intensive Care,Maternity,Neurology,"
              + "Orthopaedics,Pathology,Pharmacy,Psychiatry");

  static final byte[][] EQUIPMENT =
      list(
          "Infusion pump,Bedside monitor,Workstation on wheels,Badge reader,Label printer,"
              + "Ventilator,Medicine cabinet,Handheld scanner");

  private Words() {}

  static byte[][] list(String words) {
    return Arrays.stream(words.split(",", -1)).map(Utf8Buffer::utf8).toArray(byte[][]::new);
  }

  private static Name[] names(String words) {
    return Arrays.stream(words.split(",", -1))
        .map(word -> word.split("/", -1))
        .map(forms -> new Name(Utf8Buffer.utf8(forms[0]), login(forms[forms.length - 1])))
        .toArray(Name[]::new);
  }

  private static byte[] login(String ascii) {
    return Utf8Buffer.utf8(ascii.toLowerCase(Locale.ROOT));
  }
}
